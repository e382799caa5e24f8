package link

import "time"

// A spareQueue holds the messages of SendSpare, the oldest first.
type spareQueue []spareMessage

type spareMessage struct {
	message []byte
	expires time.Time
}

func (q *spareQueue) pop() []byte {
	message := (*q)[0].message
	(*q)[0] = spareMessage{}
	*q = (*q)[1:]
	return message
}

// expire drops the messages at the front that have waited too long, and returns their cost.
func (q *spareQueue) expire(now time.Time) (freed int) {
	for len(*q) > 0 && now.After((*q)[0].expires) {
		freed += cost(q.pop())
	}
	return freed
}
