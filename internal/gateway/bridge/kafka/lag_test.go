package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
)

// B1107. After a restore, Kafka has the offset of the table that was dropped.
func TestBugTheLagGoesOnlyByOffsetsOfTheBridgesTable(t *testing.T) {
	own, other := partition{"fleet", 0}, partition{"fleet", 1}
	m := &member{Source: &Source{Options: Options{Owner: "mine"}}, tenures: map[partition]*tenure{own: {next: schema.Position{Next: 7}}}}
	for metadata, want := range map[string]string{"table=mine": "9 true", "table=dropped": "-1 false", "table=none": "-1 false", "": "-1 false"} {
		inKafka := kadm.OffsetResponse{Offset: kadm.Offset{At: 9, Metadata: metadata}}
		testkit.Equal(t, "the place in another member's partition, by "+metadata, fmt.Sprint(m.placeIn(other, inKafka)), want)
		testkit.Equal(t, "the place in its own", fmt.Sprint(m.placeIn(own, inKafka)), "7 true")
	}
}
