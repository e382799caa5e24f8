package parallel

// A Queue makes calls beside the goroutine that owns it, one after another. The zero value is ready.
type Queue struct{ lastDone chan struct{} }

// Go returns at once.
func (q *Queue) Go(call func()) {
	before, done := q.lastDone, make(chan struct{})
	q.lastDone = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		call()
	}()
}
