package relay

// wantBack is a request of the previous release, whose waiting validators ask their followers for locked blocks. It gets no answer.
type wantBack struct{}
