package main

import (
	"testing"

	"github.com/terntables/tern"
)

func TestATabletOfMixedMomentsIsCaught(t *testing.T) {
	for want, tablets := range map[bool][][]tern.Timestamp{
		true:  {{}, {1, 2, 3}, {8, 9, 10, 3, 4, 5, 6, 7}},
		false: {{1, 3}, {2, 3}, {8, 1, 10, 3, 4, 5, 6, 7}, {8, 9, 10, 4, 5, 6, 7}},
	} {
		for _, steps := range tablets {
			if areOfOneMoment(steps) != want {
				t.Errorf("the steps %d: want %v", steps, want)
			}
		}
	}
}
