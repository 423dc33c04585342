package tablet

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func typedFamilies() (fs schema.Families) {
	for i := range schema.MaxFamilies {
		fs = append(fs, schema.Family{Name: fmt.Sprintf("%064d", i), Born: 1, Type: make([]byte, 500)})
	}
	return fs
}

// B1109. Up to cluster version 7, each change of a rule added all the families.
func TestBugContentsThatWereWrittenCannotBeRead(t *testing.T) {
	drop, fs := Drop{Range: keys.Single([]byte("a")), Number: 1}, typedFamilies()
	for name, c := range map[string]Contents{
		"larger than a cell": {Drops: []Drop{drop}, Retired: slices.Repeat([]RuleVersion{{Families: fs}}, cell.MaxValueBytes/len(codec.Marshal(fs))+1)},
		"very many drops":    {Drops: slices.Repeat([]Drop{drop}, 1<<17+1)},
	} {
		var read Contents
		if err := codec.Unmarshal(codec.Marshal(c), &read); err != nil || len(read.Retired) != len(c.Retired) || len(read.Drops) != len(c.Drops) {
			t.Errorf("%s: %d rule versions and %d drops are read: %v", name, len(read.Retired), len(read.Drops), err)
		}
	}
}

func TestARuleVersionKeepsOnlyTheRules(t *testing.T) {
	before, after := typedFamilies(), typedFamilies()
	before[7].Rule = schema.Rule{MaxVersions: 1}
	c := Contents{Families: before, Slices: []Slice{{}}}.WithFamilies(after, 0)
	want := schema.Families{{Name: before[7].Name, Born: 1, Rule: before[7].Rule}}
	testkit.Equal(t, "whether it has just the rule", c.Retired[0].Families.Equal(want), true)
	testkit.Equal(t, "the bytes left of the type in the caller's list", len(before[7].Type), 500)
}

func TestTheDeepestRuleIsReadBack(t *testing.T) {
	var deepest schema.Table
	for rule := (schema.Rule{MaxVersions: 1}); ; rule = (schema.Rule{Union: []schema.Rule{rule, {MaxVersions: 2}}}) {
		table, err := schema.Table{}.Alter([]schema.Change{{Op: schema.Create, Family: "f", Rule: rule}})
		if err != nil {
			break
		}
		deepest = table
	}
	var read Contents
	testkit.Check(t, codec.Unmarshal(codec.Marshal(Contents{Retired: []RuleVersion{{Families: deepest.Families}}}), &read))
	testkit.Equal(t, "whether the rule is the same", len(deepest.Families) == 1 && read.Retired[0].Families.Equal(deepest.Families), true)
}
