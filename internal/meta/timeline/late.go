package timeline

import "slices"

// Ballot is a vote that has confirmed a timeline without settling the one before. Nodes that have missed it may still do that.
type Ballot struct {
	Confirmed, Ended ID
	Voters           []Voter
	Votes            []Vote
}

// OpenBallot returns the vote that has just confirmed h, if late consent could settle the timeline before.
func (h History) OpenBallot(voters []Voter, votes []Vote) (_ Ballot, open bool) {
	if len(h.Past) == 0 || h.Cause != Restart {
		return Ballot{}, false
	}
	last := h.Past[len(h.Past)-1]
	b := Ballot{Confirmed: h.Current, Ended: last.ID, Voters: voters}
	for _, v := range votes {
		b.Add(v)
	}
	atBest := b
	atBest.Votes = slices.Clone(b.Votes)
	for _, voter := range voters {
		atBest.Add(Vote{Node: voter.Name, Timeline: h.Current, RanOn: true})
	}
	return b, !last.Settled && !last.Copied && atBest.Settles()
}

// Lacks reports whether the vote is a voter's first on this timeline.
func (b *Ballot) Lacks(v Vote) bool {
	return v.Timeline == b.Confirmed && slices.ContainsFunc(b.Voters, func(voter Voter) bool { return voter.Name == v.Node }) &&
		!slices.ContainsFunc(b.Votes, func(cast Vote) bool { return cast.Node == v.Node })
}

// Add keeps a vote that the ballot Lacks.
func (b *Ballot) Add(v Vote) {
	if b.Lacks(v) {
		b.Votes = append(b.Votes, v.ForBallot())
	}
}

// ForBallot returns only what settles looks at.
func (v Vote) ForBallot() Vote {
	v.Addr, v.Seen, v.Time = "", Position{}, ""
	return v
}

// Settles reports whether the votes would have settled the timeline that has ended, had they all come in time.
func (b *Ballot) Settles() bool { return settles(b.Voters, b.Votes) }

// WithSettled returns h with a past timeline marked as settled.
func (h History) WithSettled(id ID) History {
	if i := slices.IndexFunc(h.Past, func(e Ended) bool { return e.ID == id }); i >= 0 {
		h.Past = slices.Clone(h.Past)
		h.Past[i].Settled = true
	}
	return h
}
