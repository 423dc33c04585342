package timeline

import "testing"

// B172. A late node's word counts only as it would have in the vote.
func TestBugOnlySoundLateVotesSettleATimeline(t *testing.T) {
	var voters []Voter
	var votes []Vote
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		voters, votes = append(voters, Voter{Name: name, Domain: name, Disk: name}), append(votes, Vote{Node: name, Timeline: 2, RanOn: true})
	}
	for last, settles := range map[Vote]bool{
		{Node: "e", Timeline: 2, Disk: "e"}:     true,
		{Node: "e", Timeline: 2, Disk: "other"}: false,
		{Node: "e", Timeline: 2, Empty: true}:   false,
		{Node: "e", Timeline: 2, Copied: true}:  false,
		{Node: "e", Timeline: 3}:                false,
		{Node: "d", Timeline: 2, RanOn: true}:   false,
	} {
		ballot, open := History{Current: 2, Past: []Ended{{ID: 1}}}.OpenBallot(voters, votes[:3])
		ballot.Add(Vote{Node: "d", Timeline: 2})
		if ballot.Add(last); !open || ballot.Settles() != settles {
			t.Errorf("after %+v, open is %v, and settled %v", last, open, ballot.Settles())
		}
	}
}
