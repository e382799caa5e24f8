// Package stripe gets one direction of a link's messages across a lossy network promptly, using only TCP.
//
// One TCP connection handles loss badly in two ways. If the last packet of a burst is lost, nothing
// reveals that for 200 ms. And on a long path every loss costs a round trip and shrinks the congestion
// window: with 1% loss, an 80 ms connection carries about 0.2 MB/s.
//
// For the first, a Sender asks for acknowledgements, and sends a few more bytes when one is overdue, so
// that TCP notices the gap. For the second, the Receiver's owner can open more connections, called
// subflows. The Sender then cuts each message into pieces of about two packets, adds Reed-Solomon parity,
// and sends each piece on another subflow. The message is complete as soon as enough pieces have arrived,
// whichever they are. Messages are always delivered once and in order.
//
// The acknowledgements also show when a queue builds up on the path, so bulk data can give way to other traffic.
//
// Messages in both directions must not begin with a zero byte, which marks this package's own records.
package stripe
