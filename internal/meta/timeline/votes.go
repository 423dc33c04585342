package timeline

import (
	"fmt"
	"maps"
	"slices"
	"strings"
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
	Lost         bool   // Nobody waits for it, but its vote counts.
	Overdue      bool   // It is Lost by its absence alone.
	Disk         string // The identity of the folder on which it last started,
	Unconfirmed  bool   // and whether that is unconfirmed.
	Outlasted    bool   // Others went on while it was down, and no leading master has seen it since.
}

// Awaited reports whether the node's word is waited for. Old records can declare the node that knows
// better overdue, so beside a folder that may have forgotten something only a person can give it up.
func (v Voter) Awaited(besideDoubt bool) bool { return !v.Lost || besideDoubt && v.Overdue }

// Vote is a storage node's consent to a proposed timeline. An objection is no vote: it refuses the timeline at once.
type Vote struct {
	Node     string
	Addr     string `json:",omitzero"`
	Timeline ID
	Seen     Position
	Empty    bool   `json:",omitzero"` // The node has an empty folder, and so knows nothing.
	Copied   bool   `json:",omitzero"` // The node has started on a copy of its folder, and so may have forgotten what it knew.
	Unmarked bool   `json:",omitzero"` // An earlier version wrote the folder, and left no sign by which to tell a copy.
	Disk     string `json:",omitzero"` // The folder's identity.
	InTouch  bool   `json:",omitzero"` // The node has run on, and followed the last timeline to its end, with or without a lease.
	RanOn    bool   `json:",omitzero"` // The node has not restarted since it saw the last timeline serve.
	Excused  bool   `json:",omitzero"` // A person has given up on the node, and cast the vote for it.
	Meant    bool   `json:",omitzero"` // A person has confirmed the folder, and given up only the earlier ones. If it is empty, the vote is Excused.
	Offers   bool   `json:",omitzero"` // The node has offered its copy of the records, for an AcceptedLoss,
	Earlier  int    `json:",omitzero"` // and so many more, of earlier generations.
	Time     string `json:",omitzero"` // The node's registry.TimeCopy, in JSON.

	Remark Remark `json:",omitzero"` // Set, instead of Node, in what is no storage node's vote.
}

// ConfirmFolder adds a person's word that the node is to keep its folder.
func (v *Vote) ConfirmFolder() { v.Excused, v.Empty, v.Meant = v.Excused || v.Empty, false, true }

// Remark is what others add to a vote in which half of the failure domains have copies of their folders.
type Remark string

// The remarks.
const (
	// MasterCopied says that a master is not known to be on its own folder either. The whole cluster may be a copy, whose original went on.
	MasterCopied Remark = "master-copied"
	// CopyMeant is a person's word that such a copy is to serve.
	CopyMeant Remark = "copy-meant"
)

func remarked(votes []Vote, r Remark) bool {
	return slices.ContainsFunc(votes, func(v Vote) bool { return v.Remark == r })
}

// MostlyCopies reports whether the originals of the folders that have voted as copies could have gone on by themselves:
// they are in half of the failure domains, which is enough to vouch, or no node has voted from an original.
// An original beside them proves nothing, even in their domains: its machine may have failed as they were copied.
func MostlyCopies(voters []Voter, votes []Vote) bool {
	copied := func(voter Voter) bool {
		return slices.ContainsFunc(votes, func(v Vote) bool { return v.Node == voter.Name && v.Copied })
	}
	return inHalfOfTheDomains(voters, copied) ||
		slices.ContainsFunc(votes, func(v Vote) bool { return v.Copied }) && !slices.ContainsFunc(votes, Vote.fromOriginal)
}

// MostlyUnconfirmed reports whether the nodes that are on unconfirmed folders could vouch by themselves.
func MostlyUnconfirmed(voters []Voter) bool {
	return inHalfOfTheDomains(voters, func(v Voter) bool { return v.Unconfirmed })
}

func inHalfOfTheDomains(voters []Voter, matches func(Voter) bool) bool {
	domains, matching := map[string]bool{}, map[string]bool{}
	for _, voter := range voters {
		if domains[voter.Domain] = true; matches(voter) {
			matching[voter.Domain] = true
		}
	}
	return len(matching) > 0 && 2*len(matching) >= len(domains)
}

// AwaitsPerson reports whether the votes may be those of a copy of the cluster, which no person has confirmed or recovered.
func (h History) AwaitsPerson(voters []Voter, votes []Vote) bool {
	return h.Cause == Restart && MostlyCopies(voters, votes) && remarked(votes, MasterCopied) && !remarked(votes, CopyMeant)
}

// doubt says why the voter's folder may have forgotten a later history, or returns "".
func (v Vote) doubt(of Voter) string {
	switch {
	case v.Empty || v.Excused || v.Meant && !v.Copied:
	case v.Copied:
		return "its folder is a copy"
	case v.Unmarked:
		return "an earlier version wrote its folder, which may be a copy"
	case v.Disk != "" && of.Disk != "" && v.Disk != of.Disk: // Even a confirmed one lacks what the node has seen elsewhere.
		return "it last ran on another folder"
	case of.Unconfirmed:
		return "its folder is unconfirmed"
	}
	return ""
}

// Doubts says of each voter whose consent counts only if every failure domain agrees why that is so. forgetful says that a folder is the reason for one.
func (h History) Doubts(voters []Voter, votes []Vote) (why map[string]string, forgetful bool) {
	why = map[string]string{}
	heard := map[string]bool{}
	for _, voter := range voters {
		heard[voter.Domain] = heard[voter.Domain] || slices.ContainsFunc(votes, func(v Vote) bool { return v.Node == voter.Name })
	}
	// A domain that answers with empty folders has lost what it knew, so there is nothing to wait for.
	silence := slices.Contains(slices.Collect(maps.Values(heard)), false)
	for _, voter := range voters {
		i := slices.IndexFunc(votes, func(v Vote) bool { return v.Node == voter.Name })
		switch {
		case i < 0 || h.Cause == AcceptedLoss:
		case votes[i].doubt(voter) != "":
			why[voter.Name], forgetful = votes[i].doubt(voter), true
		case !silence || votes[i].Empty || votes[i].Excused:
		case voter.Outlasted || slices.Contains(h.Lapsed, voter.Domain) && !votes[i].InTouch:
			why[voter.Name] = "its failure domain was down before the masters stopped"
		}
	}
	return why, forgetful
}

func (v Vote) fromOriginal() bool { return v.Node != "" && !v.Empty && !v.Copied && !v.Excused }

// Tally confirms the proposed timeline if enough storage nodes have consented. If not, it returns h
// as it is, and those of the voters that have yet to. waited is the time since the proposal.
//
// A majority of the failure domains must consent: one machine's disks go back together, however many they are, and an
// empty disk speaks for none. That holds for an accepted loss too: two majorities share a domain, so no generation is given twice.
// A domain whose every consent is in doubt counts only if no domain is missing, since those may know better: see Doubts.
// At least one node must have voted itself, unless the cluster is new.
func (h History) Tally(voters []Voter, votes []Vote, waited time.Duration) (_ History, missing []string) {
	votes = slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return v.Timeline != h.Current })
	checked := h.Cause == Founding || slices.ContainsFunc(votes, func(v Vote) bool { return !v.Excused && v.Node != "" })
	domains, consenting, silent := map[string]bool{}, map[string]bool{}, false
	informed := map[string]bool{} // Those of consenting that are not in doubt.
	doubts, besideDoubt := h.Doubts(voters, votes)
	for _, voter := range voters {
		i := slices.IndexFunc(votes, func(v Vote) bool { return v.Node == voter.Name })
		switch {
		case i >= 0 && !votes[i].Empty:
			domains[voter.Domain], consenting[voter.Domain] = true, true
			if doubts[voter.Name] == "" {
				informed[voter.Domain] = true
			}
		case voter.Awaited(besideDoubt):
			domains[voter.Domain] = true
			missing = append(missing, voter.Name)
		}
		silent = silent || i < 0 && voter.Awaited(besideDoubt)
	}
	enough := len(informed) > len(domains)/2 || len(consenting) == len(domains)
	switch {
	case h.NeedsStores:
		enough = len(slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return v.Excused })) >= enoughToSkipWait
	case len(domains) == 0:
		enough = len(votes) >= enoughToSkipWait || waited >= ObjectionWait
	case silent:
		enough = enough && waited >= minorityWait
	}
	if h.Overrules(votes) { // The nodes with the latest records may be newer than the folder, and so not among the voters.
		enough = enough && waited >= minorityWait
	}
	if h.Cause == Restart && MostlyCopies(voters, votes) && !remarked(votes, MasterCopied) { // Every master needs time to make its remark.
		enough = enough && waited >= minorityWait
	}
	if !enough || !checked || h.AwaitsPerson(voters, votes) {
		return h, missing
	}
	h.Unheard, h.Lapsed, h.NeedsStores = nil, nil, false
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		if !consenting[domain] {
			h.Unheard = append(h.Unheard, domain)
		}
	}
	return h.confirm(voters, votes), nil
}

// settles reports whether the votes show that the revisions which the records may lack do not matter.
//
// Nodes that ran on in most failure domains are no images, and without them no original can serve. And what is acknowledged
// has its stamp in two domains, so one would have objected, even if the other is silent or its disks have gone back.
func settles(voters []Voter, votes []Vote) bool {
	domains, ranOn, interrupted, allSound := map[string]bool{}, map[string]bool{}, map[string]bool{}, true
	for _, voter := range voters {
		domains[voter.Domain] = true
		i := slices.IndexFunc(votes, func(v Vote) bool { return v.Node == voter.Name })
		if i >= 0 && votes[i].RanOn {
			ranOn[voter.Domain] = true
			continue
		}
		interrupted[voter.Domain] = true
		allSound = allSound && i >= 0 && votes[i].fromOriginal() && votes[i].doubt(voter) == ""
	}
	return 2*len(ranOn) > len(domains) && (allSound || len(interrupted) == 1 && len(domains) > 2)
}

func (h History) confirm(voters []Voter, votes []Vote) History {
	h.State = Confirmed
	if last := len(h.Past) - 1; last >= 0 && MostlyCopies(voters, votes) && (h.Cause != Restart || remarked(votes, MasterCopied)) {
		h.Past = slices.Clone(h.Past)
		h.Past[last].Copied = true
	} else if last >= 0 && h.Cause == Restart && settles(voters, votes) {
		h.Past = slices.Clone(h.Past)
		h.Past[last].Settled = true
	}
	if h.Cause != Recovery && h.Cause != AcceptedLoss {
		return h
	}
	var furthest int64
	overrules := h.Overrules(votes)
	for _, v := range votes {
		h.Generation, furthest = max(h.Generation, v.Seen.Generation), max(furthest, v.Seen.Revision)
	}
	h.Generation++
	if overrules {
		h.Overruled = Overruled{Generation: h.Generation, Revision: max(h.Overruled.Revision, furthest)}
	}
	return h
}

// MissingVotesError says whom a vote waits for. It is given the result of History.Doubts.
func MissingVotesError(missing []string, doubts map[string]string) error {
	var why []string
	for _, name := range slices.Sorted(maps.Keys(doubts)) {
		why = append(why, fmt.Sprintf(". %s counts only if every domain agrees, since %s", name, doubts[name]))
	}
	return fmt.Errorf("storage nodes in most failure domains must confirm that the masters' records are up to date, and these have not: %.2000s. "+
		"Start them on their own disks. Or run 'tern forget-store' on those that are gone for good, and 'tern forget-disk' on those that run on a new disk%.600s",
		strings.Join(missing, ", "), strings.Join(why, ""))
}
