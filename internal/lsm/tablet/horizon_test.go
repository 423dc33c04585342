package tablet

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// Without an age limit a tablet's horizon is the cluster time. Its first limit may lag behind that, so its
// earlier slices say nothing of when the deletes in its log were prepared.
func TestAReplayUnderAFirstAgeLimitKeepsAVersionThatADeleteUncovers(t *testing.T) {
	const second = 1_000_000
	r := newRig(t, 0)
	r.horizon.Store(1000 * second)
	ageless := Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f"}}})
	ageless.Horizon()
	r.apply(ageless, put("a", "f", "", 0, "v"))
	r.flush(ageless)
	rule := schema.Rule{Intersection: []schema.Rule{{MaxAge: 100 * time.Second}, {MaxVersions: 1}}}
	contents := ageless.Contents().WithFamilies(schema.Families{{Name: "f"}, {Name: "g", Rule: rule}}, 0)

	// The log was written at a horizon of 500 s, when neither version had expired. It is replayed in two parts.
	r.horizon.Store(600 * second)
	worker := Open(r.env, keys.Range{}, contents)
	r.apply(worker, put("a", "g", "", 450*second, "older"), put("a", "g", "", 490*second, "newer"))
	r.flush(worker)
	r.apply(worker, cell.Deletion([]byte("a"), []byte("g"), nil, 490*second, 491*second))
	r.flush(worker)

	v := worker.View(Latest)
	defer v.Close()
	if cells := r.scan(v, everything, false); !slices.ContainsFunc(cells, func(c cell.Cell) bool { return string(c.Value) == "older" }) {
		t.Errorf("the column's only version is not among %v", cells)
	}
}
