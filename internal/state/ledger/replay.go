package ledger

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"kestrel/chain"
)

// A Bucket holds the settled purchases of one expiry, in the order of execution.
// It shares them with the ledger, which does not change them until the first Merge after it has forgotten them.
type Bucket struct {
	Expiry  chain.Expiry
	Settled []Settlement
	// Requests are the paid requests with that expiry, but for the lasting ones.
	Requests []chain.Print
}

// Prints returns the fingerprints of the purchases and the requests.
func (b *Bucket) Prints() []chain.Print {
	list := make([]chain.Print, len(b.Settled), len(b.Settled)+len(b.Requests))
	for i := range b.Settled {
		list[i] = chain.PrintOf(b.Settled[i].ID)
	}
	return append(list, b.Requests...)
}

// replayMemory holds every purchase that was settled in the base and has not expired.
// chain.MaxLifetime bounds the number of seconds.
type replayMemory struct {
	seconds map[chain.Expiry]*second
	// shown is all that look-ups read. It has each second's lists with all their room, and is replaced when they move.
	shown atomic.Pointer[map[chain.Expiry]*settlements]
	// paid holds [Bucket.Requests]. A successor inherits those without their purchases.
	paid map[chain.Expiry][]chain.Print
	// forgotten is the latest expiry that has been let go.
	forgotten chain.Expiry
	// retired holds the memory of the latest buckets that were forgotten, and spares that which no look-up can still be reading.
	retired, spares [2]settlements
}

func newReplayMemory() replayMemory {
	return replayMemory{seconds: map[chain.Expiry]*second{}, paid: map[chain.Expiry][]chain.Print{}}
}

// A second is a bucket that can still grow.
type second struct {
	settlements
	// digest has absorbed the first hashed settlements, so each is hashed only once.
	digest hash.Hash
	hashed int
	// images counts those that have yet to encode the list.
	images atomic.Int32
}

// The byte after chain.TagReplay keeps the digest of one bucket apart from that of all.
const (
	digestOfBucket = iota
	digestOfMemory
)

func newSecond() *second {
	s := &second{digest: sha256.New()}
	s.digest.Write([]byte{byte(chain.TagReplay), digestOfBucket})
	return s
}

// lookUp returns the seconds as they are shown.
func (m *replayMemory) lookUp() map[chain.Expiry]*settlements {
	if shown := m.shown.Load(); shown != nil {
		return *shown
	}
	return nil
}

func (m *replayMemory) find(id *chain.ID, hash uint32) *Settlement {
	if s := m.lookUp()[id.Expiry()]; s != nil {
		return s.find(id, hash)
	}
	return nil
}

func (m *replayMemory) show() {
	shown, lists := make(map[chain.Expiry]*settlements, len(m.seconds)), make([]settlements, 0, len(m.seconds))
	for expiry, s := range m.seconds {
		lists = append(lists, settlements{s.list[:cap(s.list)], s.places})
		shown[expiry] = &lists[len(lists)-1]
	}
	m.shown.Store(&shown)
}

func (m *replayMemory) remember(settled []Settlement) {
	m.makeRoom(settled)
	for run := range slices.Chunk(settled, warmRun) {
		var hashes [warmRun]uint32
		var seconds [warmRun]*second
		for i := range run {
			hashes[i], seconds[i] = hashID(&run[i].ID), m.seconds[run[i].ID.Expiry()]
		}
		var sum uint64
		for i := range run {
			sum += seconds[i].places.peek(hashes[i])
		}
		runtime.KeepAlive(sum)
		var places [warmRun]int
		for i, s := range seconds[:len(run)] { // An atomic store would wait for each of these to miss the caches.
			places[i], s.list = len(s.list), append(s.list, run[i])
		}
		for i, s := range seconds[:len(run)] {
			s.places.show(hashes[i], places[i])
		}
	}
}

// makeRoom sees to it that remembering some purchases moves nothing.
func (m *replayMemory) makeRoom(settled []Settlement) {
	adding, moved := map[chain.Expiry]int{}, false
	for len(settled) > 0 {
		expiry, n := settled[0].ID.Expiry(), 1
		for n < len(settled) && settled[n].ID.Expiry() == expiry {
			n++
		}
		adding[expiry], settled = adding[expiry]+n, settled[n:]
	}
	for expiry, n := range adding {
		if s := m.secondOf(expiry); !s.hasRoomFor(n) {
			m.grow(s, n, m.seconds[expiry-1])
			moved = true
		}
	}
	if moved {
		m.show()
	}
}

// grow makes room for n more in a bucket. It takes the memory of a forgotten one, unless that would mostly be wasted.
// Failing that, it leaps to the size of the bucket before, which may be nil.
func (m *replayMemory) grow(s *second, n int, before *second) {
	const longestLeap = 16
	size := len(s.list) + n
	for i, spare := range m.spares {
		if room := cap(spare.list); size <= room && room <= longestLeap*size {
			spare.reset(room)
			spare.places.putAll(s.places.cells)
			s.settlements, m.spares[i] = settlements{append(spare.list, s.list...), spare.places}, settlements{}
			return
		}
	}
	old := s.places
	s.places = placeTable{} // Look-ups that still have the old list must not meet places beyond it.
	room := size + size/2
	if before != nil && len(before.list) > size {
		room = max(room, min(len(before.list)+len(before.list)/8, longestLeap*size))
	}
	s.reserve(room - len(s.list))
	s.places.putAll(old.cells)
}

// reclaim must not run beside a look-up.
func (m *replayMemory) reclaim() {
	for i, retired := range m.retired {
		if retired.list != nil {
			m.spares[i], m.retired[i] = retired, settlements{}
		}
	}
}

func (m *replayMemory) secondOf(expiry chain.Expiry) *second {
	s := m.seconds[expiry]
	if s == nil {
		s = newSecond()
		m.seconds[expiry] = s
	}
	return s
}

func (m *replayMemory) expiries() []chain.Expiry { return slices.Sorted(maps.Keys(m.seconds)) }

func (m *replayMemory) buckets() []Bucket {
	var buckets []Bucket
	for _, expiry := range m.expiries() {
		buckets = append(buckets, Bucket{expiry, slices.Clip(m.seconds[expiry].list), slices.Clip(m.paid[expiry])})
	}
	return buckets
}

// remembered also has the buckets without a purchase.
func (m *replayMemory) remembered() []Bucket {
	buckets := m.buckets()
	for expiry, paid := range m.paid {
		if m.seconds[expiry] == nil {
			buckets = append(buckets, Bucket{Expiry: expiry, Requests: slices.Clip(paid)})
		}
	}
	slices.SortFunc(buckets, func(a, b Bucket) int { return cmp.Compare(a.Expiry, b.Expiry) })
	return buckets
}

// A capturedBucket stays as it is until its image has counted itself out.
type capturedBucket struct {
	Bucket
	images *atomic.Int32
}

func (m *replayMemory) capture() (captured []capturedBucket) {
	for _, bucket := range m.buckets() {
		images := &m.seconds[bucket.Expiry].images
		images.Add(1)
		captured = append(captured, capturedBucket{bucket, images})
	}
	return captured
}

// forget drops the transfers, and the purchases that no slot after this one allows.
func (m *replayMemory) forget(slot chain.Slot) []Bucket {
	forgotten := slices.DeleteFunc(m.remembered(), func(b Bucket) bool { return b.Expiry != chain.Never && b.Expiry.LastSlot() > slot })
	for _, bucket := range forgotten {
		if s := m.seconds[bucket.Expiry]; s != nil && bucket.Expiry != chain.Never && s.images.Load() == 0 {
			m.retired[int(bucket.Expiry)%len(m.retired)] = s.settlements
		}
		delete(m.seconds, bucket.Expiry)
		delete(m.paid, bucket.Expiry)
	}
	if m.forgotten = slot.ClosedThrough(); len(forgotten) > 0 {
		m.show()
	}
	return forgotten
}

func (m *replayMemory) appendJobs(jobs []func()) []func() {
	var seconds []*second
	for _, expiry := range m.expiries() { // A map's order would vary the number of steps.
		seconds = append(seconds, m.seconds[expiry])
	}
	unhashed := func(s *second) int { return (len(s.list) - s.hashed) * settlementSize }
	return appendJobs(jobs, slices.Values(seconds), unhashed, each((*second).hash))
}

// hash feeds the new settlements to the digest.
func (s *second) hash() {
	encoded := make([]byte, 0, min(len(s.list)-s.hashed, warmRun)*settlementSize)
	for run := range slices.Chunk(s.list[s.hashed:], warmRun) {
		encoded = encoded[:0]
		for i := range run {
			encoded = run[i].append(encoded)
		}
		s.digest.Write(encoded)
	}
	s.hashed = len(s.list)
}

// sum returns chain.State.Replay, once hash is done.
func (m *replayMemory) sum() chain.Hash {
	b := []byte{digestOfMemory}
	for _, expiry := range m.expiries() {
		s := m.seconds[expiry]
		b = s.digest.Sum(appendBucketName(b, expiry, len(s.list)))
	}
	return chain.TagReplay.Sum(b)
}

// appendBucketName appends what precedes a bucket's digest in chain.State.Replay. With
// the count there, the receiver of a snapshot knows each bucket's size before it takes in any of it.
func appendBucketName(b []byte, expiry chain.Expiry, count int) []byte {
	return chain.AppendCount(be.AppendUint32(b, uint32(expiry)), count)
}
