package main

import "testing"

func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, m := range mutants {
		if _, err := m.plant("../../.."); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
