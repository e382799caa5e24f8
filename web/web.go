// Package web holds two pages of plain ES modules, which a browser runs as they are:
// the devnet's, which package dashboard serves, and the explorer, which an index serves.
package web

import (
	"embed"
	"io/fs"
)

// Files is the devnet's page, with all that it loads.
//
//go:embed index.html icon.svg css js third_party
var Files embed.FS

// Explorer is the explorer's page, with all that it loads.
var Explorer fs.FS = explorer{}

//go:embed explorer icon.svg css/base.css js/dom.js js/kinds.js js/sdk.js third_party/sdk.LICENSE
var explorerFiles embed.FS

// explorer puts the explorer's page at the root, beside the files that it shares with the devnet's.
type explorer struct{}

func (explorer) Open(name string) (fs.File, error) {
	if name == "index.html" {
		name = "explorer/index.html"
	}
	return explorerFiles.Open(name)
}
