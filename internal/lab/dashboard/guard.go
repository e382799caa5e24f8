package dashboard

import (
	"net/http"
	"net/url"
)

// policy lets the page load only its own files, and talk only to the dashboard and to
// the nodes. Nobody may frame it, so nobody can trick a person into pressing its buttons.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self' ws://127.0.0.1:*; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// guard keeps out other web pages, which a browser lets reach loopback.
func guard(next http.Handler) http.Handler {
	sameOrigin := http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		switch host := (&url.URL{Host: r.Host}).Hostname(); {
		case host != "127.0.0.1" && host != "localhost":
			// A page whose own name has been pointed at loopback counts as the same origin. Its Host gives it away.
			http.Error(w, "the dashboard answers only as 127.0.0.1 or localhost", http.StatusForbidden)
		case r.Method == http.MethodPost && r.Header.Get("Content-Type") != "application/json":
			// Another origin cannot send this type without asking first, even from a browser that names no origins.
			http.Error(w, "controls take application/json", http.StatusUnsupportedMediaType)
		default:
			sameOrigin.ServeHTTP(w, r)
		}
	})
}
