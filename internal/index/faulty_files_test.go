package index_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"kestrel/api"
	"kestrel/internal/access"
	"kestrel/internal/index"
)

func TestAFileThatWasFaultyAtTheStartGivesNoFalseNo(t *testing.T) {
	for _, faulty := range []string{"groups/acme.csv", "groups", "access.toml"} {
		t.Run(filepath.Base(faulty), func(t *testing.T) {
			onSQLite(t, func(t *testing.T, f *fixture) {
				dir, sale := t.TempDir(), f.Purchase(0, 1, 5)
				f.node.Finalize(sale)
				bearer, hash := access.NewToken()
				mend := func() {
					must(0, os.RemoveAll(dir+"/groups"))
					must(0, os.Mkdir(dir+"/groups", 0o700))
					must(0, os.WriteFile(dir+"/groups/acme.csv", fmt.Appendln(nil, "address\n", f.Address(1)), 0o600))
					must(0, os.WriteFile(dir+"/access.toml", must(access.Entry{Name: "acme", Hash: hash, Groups: []string{"acme"}}.Text()), 0o600))
				}
				mend()
				must(0, os.RemoveAll(dir+"/"+faulty))
				must(0, os.WriteFile(dir+"/"+faulty, []byte("address\n0x12\n"), 0o600))
				s := f.start(func(c *index.Config) {
					c.Groups, _ = access.OpenGroups(dir + "/groups")
					c.Access, _ = access.Open(dir+"/access.toml", c.Groups)
				}).catchUp()
				paths := []string{fmt.Sprint("/v1/payments/", f.ID(sale)), "/v1/groups", fmt.Sprintf("/v1/accounts/%v/payments", f.Address(1))}
				for _, path := range paths {
					if _, failure := call[any](s, http.MethodGet, path, "", bearer); failure == nil || failure.Reason != api.IndexUnavailable {
						t.Errorf("%s gives %v", path, failure)
					}
				}
				mend()
				eventually(t, "the token reads its payment", func() bool {
					_, failure := call[any](s, http.MethodGet, paths[0], "", bearer)
					return failure == nil
				})
			})
		})
	}
}
