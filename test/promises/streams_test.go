package main

import (
	"testing"
	"time"
)

func TestTheJudgeOfStreams(t *testing.T) {
	put := func(value string) mutation { return mutation{Verb: "put", cell: cell{"all", value, 1, value}} }
	w1, w2, w3, w4, wipe := put("w1"), put("w2"), put("w3"), put("w4"), mutation{Verb: "row"}
	var ops []*op
	for i, o := range []op{
		{Fate: acked, Mutations: []mutation{w1}},
		{Fate: acked, Mutations: []mutation{w2}},
		{Fate: acked, Mutations: []mutation{wipe}},
		{Fate: refused, Mutations: []mutation{w3}},
		{Fate: unknown, Mutations: []mutation{w4}},
		{Saw: render([]cell{w4.cell})},
	} {
		o.ID, o.Began, o.Ended = int64(i+1), time.Duration(10*i+10), time.Duration(10*i+15)
		ops = append(ops, &o)
	}
	for name, stream := range map[string][]mutation{
		"sound":                    {w1, w2, wipe, w4},
		"a lost put":               {w1, wipe, w4},
		"a lost delete":            {w1, w2, w4},
		"a lost unknown write":     {w1, w2, wipe},
		"a repeat":                 {w1, w2, w2, wipe, w4},
		"the wrong order":          {w2, w1, wipe, w4},
		"a refused put":            {w1, w2, w3, wipe, w4},
		"a delete that comes late": {w1, w2, wipe, w4, wipe},
	} {
		var edits []edit
		for _, m := range stream {
			edits = append(edits, edit{mutation: m, arrived: 58})
		}
		if err := judgeEdits(ops, edits, 100); (err == nil) != (name == "sound") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
