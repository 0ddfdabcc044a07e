// Package fair shares what is scarce among parties that do not trust each other:
// peers, hosts or applications.
//
// There are two kinds of scarce thing. A [Pool] shares what is held and given back,
// such as memory or connections. A [Rate] shares what is used up, such as bandwidth
// or CPU time. Both follow one rule, max-min fairness: a party may use whatever the
// others leave, and can never push another below an equal share.
package fair
