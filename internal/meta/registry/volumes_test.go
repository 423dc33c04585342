package registry

import (
	"encoding/json"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestFormerMembersDecodeInBothForms(t *testing.T) {
	for record, want := range map[string]Names{`{}`: nil, `{"Former":"d"}`: {"d"}, `{"Former":["d","e"]}`: {"d", "e"}} {
		var v Volume
		if testkit.Check(t, json.Unmarshal([]byte(record), &v)); !v.Equal(Volume{Former: want}) {
			t.Errorf("%s decodes as %+v", record, v)
		}
	}
}
