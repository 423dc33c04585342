package upgrade

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

func TestWhichNodesHoldTheVersionBack(t *testing.T) {
	const v = registry.Latest
	known := nodes{
		members: []string{"new master", "old master", "stopped master"},
		masters: []registry.Leader{{Name: "new master", Version: v}, {Name: "old master"}},
		servers: []registry.Server{{Name: "new server", Version: v}, {Name: "newer server", Version: v + 1}, {Name: "old server"}},
		stores:  []registry.Store{{Name: "new store", Version: v}, {Name: "old store"}, {Name: "lost store", Lost: true}},
	}
	if got, want := known.behind(v), []string{"stopped master", "old master", "old server", "old store"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
