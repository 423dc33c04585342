package timeline

import (
	"maps"
	"slices"
	"time"
)

const (
	// minorityWait is how long the storage nodes that have not voted may yet object, once a majority has consented.
	// One that is running finds masters that have restarted within two seconds. It is less than a lease.
	minorityWait = 3 * time.Second
	// ObjectionWait is that time when the masters know of none that must be asked, as in a new cluster.
	ObjectionWait = 5 * time.Second
	// enoughToSkipWait is as many storage nodes as a new cluster needs.
	enoughToSkipWait = 3
)

// Voter is a storage node that has files.
type Voter struct {
	Name, Domain string
	Lost         bool // Nobody waits for it, but its vote counts.
	Overdue      bool // It is Lost by its absence alone.
}

// Awaited reports whether the node's word is waited for. Old records can declare the node that knows
// better overdue, so beside a copy of a folder only a person can give it up.
func (v Voter) Awaited(besideCopy bool) bool { return !v.Lost || besideCopy && v.Overdue }

// Vote is a storage node's consent to a proposed timeline. An objection is no vote: it refuses the timeline at once.
type Vote struct {
	Node     string
	Timeline ID
	Seen     Position
	Empty    bool `json:",omitzero"` // The node has an empty folder, and so knows nothing.
	Copied   bool `json:",omitzero"` // The node has started on a copy of its folder, and so may have forgotten what it knew.
	Excused  bool `json:",omitzero"` // A person has given up on the node, and cast the vote for it.
	Offers   bool `json:",omitzero"` // The node has offered its copy of the records, for an AcceptedLoss,
	Earlier  int  `json:",omitzero"` // and so many more, of earlier generations.
}

func (v Vote) fromOriginal() bool { return v.Node != "" && !v.Empty && !v.Copied && !v.Excused }

// Tally confirms the proposed timeline if enough storage nodes have consented. If not, it returns h
// as it is, and those of the voters that have yet to. waited is the time since the proposal.
//
// A majority of the failure domains must consent: one machine's disks go back together, however many they are, and an
// empty disk speaks for none. That holds for an accepted loss too: two majorities share a domain, so no generation is given twice.
// Unless a loss is accepted, a domain that has only copies of its folders counts only if no domain is missing: those may know better.
// At least one node must have voted itself, unless the cluster is new.
func (h History) Tally(voters []Voter, votes []Vote, waited time.Duration) (_ History, missing []string) {
	votes = slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return v.Timeline != h.Current })
	checked := h.Cause == Founding || slices.ContainsFunc(votes, func(v Vote) bool { return !v.Excused && v.Node != "" })
	domains, consenting, silent := map[string]bool{}, map[string]bool{}, false
	original := map[string]bool{} // Those of consenting that do not rest on copies.
	besideCopy := h.Cause != AcceptedLoss && slices.ContainsFunc(votes, func(v Vote) bool { return v.Copied })
	for _, voter := range voters {
		i := slices.IndexFunc(votes, func(v Vote) bool { return v.Node == voter.Name })
		switch {
		case i >= 0 && !votes[i].Empty:
			domains[voter.Domain], consenting[voter.Domain] = true, true
			if !votes[i].Copied || h.Cause == AcceptedLoss {
				original[voter.Domain] = true
			}
		case voter.Awaited(besideCopy):
			domains[voter.Domain] = true
			missing = append(missing, voter.Name)
		}
		silent = silent || i < 0 && voter.Awaited(besideCopy)
	}
	enough := len(original) > len(domains)/2 || len(consenting) == len(domains)
	switch {
	case h.NeedsStores:
		enough = len(slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return v.Excused })) >= enoughToSkipWait
	case len(domains) == 0:
		enough = len(votes) >= enoughToSkipWait || waited >= ObjectionWait
	case silent:
		enough = enough && waited >= minorityWait
	}
	if h.Cause == AcceptedLoss { // The nodes with the latest records may be newer than the folder, and so not among the voters.
		enough = enough && waited >= minorityWait
	}
	if !enough || !checked {
		return h, missing
	}
	h.Unheard, h.NeedsStores = nil, false
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		if !consenting[domain] {
			h.Unheard = append(h.Unheard, domain)
		}
	}
	return h.confirm(votes), nil
}

func (h History) confirm(votes []Vote) History {
	h.State = Confirmed
	copied := slices.ContainsFunc(votes, func(v Vote) bool { return v.Copied })
	if last := len(h.Past) - 1; last >= 0 && copied && !slices.ContainsFunc(votes, Vote.fromOriginal) {
		h.Past = slices.Clone(h.Past)
		h.Past[last].Copied = true
	}
	if h.Cause != Recovery && h.Cause != AcceptedLoss {
		return h
	}
	var furthest int64
	for _, v := range votes {
		h.Generation, furthest = max(h.Generation, v.Seen.Generation), max(furthest, v.Seen.Revision)
	}
	h.Generation++
	if h.Cause == AcceptedLoss {
		h.Overruled = Overruled{Generation: h.Generation, Revision: max(h.Overruled.Revision, furthest)}
	}
	return h
}
