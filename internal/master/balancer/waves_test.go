package balancer

import (
	"testing"

	"github.com/terntables/tern/internal/cluster/balance"
	"github.com/terntables/tern/internal/meta/catalog"
)

func TestNoServerGivesMoreThanAConvoyInOneWave(t *testing.T) {
	from := func(server, tablets int) moveBatch {
		return moveBatch{balance.Move{From: server}, make([]catalog.Row, tablets)}
	}
	got := waves([]moveBatch{from(0, balance.Convoy), from(0, 1), from(1, 1), from(0, balance.Convoy-1), from(1, 1), from(0, 1)})
	if len(got) != 3 || len(got[0]) != 3 || len(got[1]) != 2 || len(got[2]) != 1 {
		t.Errorf("the waves are %v", got)
	}
}
