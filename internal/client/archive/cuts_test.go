package archive

import (
	"bytes"
	"testing"
)

func TestADraftIsCreatedWithAsManyCutsAsARequestHolds(t *testing.T) {
	cuts := bytes.Fields([]byte("a b c d e f g"))
	for _, c := range []struct {
		most, mostBytes int
		want            string
	}{{7, 7, "abcdefg"}, {6, 7, "bdf"}, {7, 2, "cf"}, {0, 0, ""}} {
		if got := bytes.Join(fewEnough(cuts, c.most, c.mostBytes), nil); string(got) != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}
