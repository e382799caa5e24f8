// Package priority runs work that can wait at a lower priority with the operating
// system, so that when processors run short, the work that cannot wait goes first.
package priority

// Run calls work at a lower priority, and waits for it. It costs the start of a thread.
func Run(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		Lower()
		work()
	}()
	<-done
}
