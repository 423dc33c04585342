package registry_test

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
)

// B1190. Its bridges have kept their offsets in Kafka alone, so nothing in the cluster shows them.
func TestBugALossMarksAnUpgradedTableWhoseBridgeHasYetToRun(t *testing.T) {
	for coverage, want := range map[schema.Coverage]int{schema.OffsetsInKafka: 1, schema.OffsetsComplete: 0} {
		table := registry.Table{Table: schema.Table{Name: "readings", Offsets: schema.Offsets{Coverage: coverage}}, Stage: registry.Ready}
		testkit.Equal(t, "the tables that a loss marks", len(registry.WithOffsets([]registry.Table{table})), want)
	}
}
