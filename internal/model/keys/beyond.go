package keys

// Beyond returns the keys that a scan reaches after r: those above it, or in
// reverse those below. It returns nil if there are none.
func (r Range) Beyond(reverse bool) *Range {
	switch {
	case reverse && len(r.Start) > 0:
		return &Range{End: r.Start}
	case !reverse && len(r.End) > 0:
		return &Range{Start: r.End}
	}
	return nil
}
