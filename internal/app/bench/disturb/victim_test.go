package disturb

import (
	"testing"

	"github.com/terntables/tern"
)

func TestAVictimServesTheKeysThatMeetItsTablets(t *testing.T) {
	v := Victim{tablets: []tern.Tablet{{End: []byte("c")}, {Start: []byte("f"), End: []byte("h")}, {Start: []byte("x")}}}
	for keys, want := range map[string]bool{"ab": true, "bd": true, "ce": false, "cf": true, "dj": true, "gg": true, "hw": false, "wx": true, "yz": true} {
		if got := v.serves([]byte(keys[:1]), []byte(keys[1:])); got != want {
			t.Errorf("from %c to %c: got %v", keys[0], keys[1], got)
		}
	}
	if v.tablets = v.tablets[:2]; v.serves([]byte("y"), []byte("z")) {
		t.Error("it serves keys beyond its last tablet")
	}
}
