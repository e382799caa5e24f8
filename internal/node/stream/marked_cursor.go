package stream

import (
	"strings"

	"kestrel/api"
)

// TillMark begins the suffix that 0.2.0 added to the cursors of whatever it took for a till of 0.1.0. Subscribers may have saved those.
const TillMark = ".till-"

func unmarked(cursor api.Cursor) api.Cursor {
	plain, _, _ := strings.Cut(string(cursor), TillMark)
	return api.Cursor(plain)
}
