package validator

// kindOffer is a message in which a waiting validator of the previous release tells of a read node's lock. It is ignored.
const kindOffer = kindForwardReply + 1
