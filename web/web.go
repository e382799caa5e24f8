// Package web holds the devnet's page: plain ES modules, which a browser runs as
// they are. Package dashboard serves them.
package web

import "embed"

// Files is the page, with all that it loads.
//
//go:embed index.html icon.svg css js third_party
var Files embed.FS
