package client

import "slices"

// A testimony collects the nodes' word for what nothing can prove, such as that a purchase never executed. Nodes are
// known by their names, so one that is listed twice does not second itself.
type testimony struct {
	// said are the nodes that have said so, and unable those that lack the history or the method to tell.
	said, unable []string
}

// confirmedBy takes a node's word, and reports whether to believe it now. That takes another
// node's too, unless no other can tell. One that is out of reach may be able to.
func (a *testimony) confirmedBy(nodes *pool, node int) bool {
	a.said = with(a.said, nodes.name(node))
	for other := range nodes.config.URLs {
		if name := nodes.name(other); len(a.said) == 1 && name != a.said[0] && !slices.Contains(a.unable, name) {
			return false
		}
	}
	return true
}

func with(set []string, name string) []string {
	if slices.Contains(set, name) {
		return set
	}
	return append(set, name)
}
