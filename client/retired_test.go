package client

import "testing"

// The founder has lost its power, and a thief has its key. In each case one node shows height 5, which all others have pruned.
func TestOneValidatorCannotForgeAHeightThatTheOthersHavePruned(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynastyOf4()
	keeper := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}
	g, urls := d.amid(t, chronicler{pruned: true})
	g.Validators[0].API = keeper.bluffing().serve(t)
	thief, others := g.Validators[0].API, urls[1:]
	for name, c := range map[string]struct {
		urls []string
		want *chronicler
	}{
		"the default endpoints":           {nil, nil},
		"all validators by name":          {append([]string{thief}, others...), nil},
		"half of them":                    {[]string{thief, others[0]}, nil},
		"beside an archive that lacks it": {append([]string{thief, chronicler{dynasty: d, pruned: true}.serve(t)}, others...), nil},
		"an archive that the user names":  {append([]string{keeper.proving().serve(t)}, others...), &keeper},
		"the same without a true proof":   {append([]string{keeper.bluffing().serve(t)}, others...), nil},
		"the only endpoint":               {[]string{thief}, nil},
		"the same with a true proof":      {[]string{keeper.proving().serve(t)}, &keeper},
	} {
		t.Run(name, func(t *testing.T) { wantFifth(t, &g, c.urls, c.want) })
	}
}

// The same on a network that has not passed format 4, where nothing proves a height.
func TestBeforeFormat4OnlyANodeThatTheUserNamesIsBelievedAboutAPrunedHeight(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynasty()
	d.amend(100, 1)
	keeper := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}
	g, urls := d.amid(t, chronicler{pruned: true})
	g.Validators[0].API = keeper.serve(t)
	thief, others := g.Validators[0].API, urls[1:]
	for name, c := range map[string]struct {
		urls []string
		want *chronicler
	}{
		"the default endpoints":           {nil, nil},
		"all validators by name":          {append([]string{thief}, others...), nil},
		"half of them":                    {[]string{thief, others[0]}, nil},
		"beside an archive that lacks it": {append([]string{thief, chronicler{dynasty: d, pruned: true}.serve(t)}, others...), nil},
		"an archive that the user names":  {append([]string{keeper.serve(t)}, others...), &keeper},
		"the only endpoint":               {[]string{thief}, &keeper},
	} {
		t.Run(name, func(t *testing.T) { wantFifth(t, &g, c.urls, c.want) })
	}
}
